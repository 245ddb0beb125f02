package com.stagecast.relay.cli.admin;

import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.control.ops.Write;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "stage",
        description =
                "Give a room's floor to up to twelve voices. The list replaces the present one. To end the stage, use 'floor revoke' or 'floor grant'.")
public final class StageCommand implements Callable<Integer> {
    @Mixin
    Api api = new Api();

    @Mixin
    FloorCommand.Condition condition = new FloorCommand.Condition();

    @Parameters(index = "0", paramLabel = "ROOM")
    String room = "";

    @Parameters(index = "1..*", arity = "1..*", paramLabel = "VOICE", description = "A participant who may speak.")
    List<String> voices = new ArrayList<>();

    @Option(names = "--gain", paramLabel = "VOICE=DB", description = "Make a voice louder or quieter, by -60 to 20 dB.")
    Map<String, Integer> gains = new HashMap<>();

    @Option(
            names = "--mute",
            paramLabel = "VOICE",
            description = "Keep a voice out of the mix. It still hears the others.")
    Set<String> muted = new HashSet<>();

    @Override
    public Integer call() throws IOException {
        if (!voices.containsAll(gains.keySet()) || !voices.containsAll(muted)) {
            throw new IllegalArgumentException("--gain and --mute take only the voices that are listed after the room");
        }
        api.run(new Write.SetStage(
                room,
                voices.stream()
                        .map(name -> new StageVoice(name, gains.getOrDefault(name, 0), muted.contains(name)))
                        .toList(),
                condition.expectedGrant));
        return 0;
    }
}
