# A look-up gave an abandoned join, and a list hid an app with a shared receipt

## The look-up

After a called-off move, a look-up gave the cell that the listener never reached, for about 3 s (`CalledOffMoveTest`).

Giving the seat that hears would have been wrong in another way. A backend that looks a listener up just after an acknowledgement would get the older generation, while the client's answer is still on its way.
Nobody can tell the two cases apart at that moment, so the look-up now asks again every 100 ms until the join is taken up or given up. If the call's time runs out first, it names that cell as silent.

Counts were left as they are. P7 gives a join with no answer 10 s, and a mover was always allowed to be counted twice. An exact count would have to compare every unanswered join of a stampede with every other cell.

## The list

Lists took two seats of one device for a move, and showed only the newer. Two apps that shared a receipt and heard in two cells were therefore counted twice and listed once, for as long as they listened.
A seat that was left is gone within 10 s, so the older seat is now hidden only for that long after its leader learnt of the newer. Within those 10 s the list is still wrong.
Hiding nothing would be right for these apps, but would list every mover twice.

## Left open then

This, and the first 10 s of the list, were closed by [making a restored app a new device](../../decisions/restored-app-is-a-new-device.md).

A device has 50 to 100 generations, and then goes on in the next hundred. If it then shows a receipt from before that step, it is taken for an older device and its generation goes back (`SecondDeviceTest`).
A receipt would have to name its device apart from its generation, and released clients check its signed form.
