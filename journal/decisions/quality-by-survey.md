# Quality by survey

Operators could see only three histograms for each server, from native listeners, with no room, platform or concealment in them. A room of a million needs these summed at a cost that does not grow with it.

## Who sends when

Only the chosen options were built. The costs are worked out for a server with 40,000 listeners, which sends 670,000 datagrams a second at three frames to each.

| Option | Cost |
|---|---|
| Every ping carries the figures | 13,000 reports a second, each about 8 bytes longer, and each must reach the thread that sums them. It ties the reports to the rate of pings |
| Clients sample themselves | No cost from honest ones. A liar reports as often as it likes, and the server cannot tell who kept silent |
| **The server asks** | At most 50 questions a second, each repeated up to three times if unanswered, and answers of about 11 bytes. With answers, that is 0.015% of its datagrams. One counter is raised in a visit that each seat gets anyway |

Asking also gives a diagnosis its listener's figures on demand, and lets the server stop during a rush of joins. Each report repeats the time to join, so a rush is measured once it is over.

Each room gets a share of the questions, or a room of 20 beside a room of 40,000 would get 1.5 reports a minute. A report is weighted by the interval at which its room was asked.
`QualityTest` has 30 bad links in one cell and 270 good ones in another, and finds about 10% poor, where a plain count would say 23%.

## Where it is summed

Pushing would have the directory keep histograms for every room, and lose them with each change of leader. Instead each server keeps its last minute's samples, which are 3,000 at most.
A read goes through the directory to each server, and the sums come back the same way. Rooms that nobody asks about cost the directory nothing. A read reaches every server, so a member answers 20 a second.

## What went wrong

At first a listener in a small room was asked every 5 s. That took a phone in a silent room to 113 datagrams in 130 s, which `PhoneTest` refuses at 110. It is now every 10 s.

## What stays

The short reports in pings stay. They count every gap of every listener, where a sample sees only common ones, and clients of 0.3.0 send them.

## DeadAir

A threshold on the sum would page for a thousand abandoned rooms with one fan each, and a server cannot know a room's whole audience. Main rooms already are those that were declared important or have grown large.
So `DeadAir` pages for two or more listeners in those, and `SpeakerLost` is a ticket for the rest.
