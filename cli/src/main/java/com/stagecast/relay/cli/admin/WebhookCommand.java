package com.stagecast.relay.cli.admin;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "webhook", description = "Have room and floor events posted to your backend.")
public final class WebhookCommand {
    @Command(description = "List the webhooks, with the secrets that sign their posts.")
    void list(@Mixin Api api) throws IOException {
        api.print(api.call(new Read.ListWebhooks()).webhooks());
    }

    @Command(description = "Add a webhook, change its URL, or enable it again.")
    void set(@Mixin Api api, @Parameters(paramLabel = "NAME") String name, @Parameters(paramLabel = "URL") String url)
            throws IOException {
        api.run(new Write.PutWebhook(name, url));
        api.note("'stagecast webhook list' shows the secret that signs its posts.");
    }

    @Command(description = "Remove a webhook.")
    void remove(@Mixin Api api, @Parameters(paramLabel = "NAME") String name) throws IOException {
        api.run(new Write.RemoveWebhook(name));
    }
}
