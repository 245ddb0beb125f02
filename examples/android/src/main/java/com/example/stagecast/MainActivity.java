package com.example.stagecast;

import android.Manifest;
import android.app.Activity;
import android.content.ComponentName;
import android.content.Intent;
import android.content.ServiceConnection;
import android.content.pm.PackageManager;
import android.os.Bundle;
import android.os.IBinder;
import android.widget.Button;
import android.widget.EditText;
import android.widget.LinearLayout;
import android.widget.TextView;
import com.stagecast.relay.android.PhoneMicrophone;
import com.stagecast.relay.android.PlayerStatus;
import com.stagecast.relay.android.RoomService;
import com.stagecast.relay.player.MicrophoneEvents;
import com.stagecast.relay.protocol.door.RelayUrl;
import com.stagecast.relay.protocol.speak.OutgoingMessage;
import com.stagecast.relay.protocol.speak.SendResult;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.locate.TokenRoom;
import java.time.Duration;
import java.util.function.Consumer;

/** Listens to the room that a pasted token names. With a speaker's token it can speak there too. */
public final class MainActivity extends Activity implements ServiceConnection, MicrophoneEvents {
    private final Consumer<PlayerStatus> watcher = this::show;
    private LinearLayout column;
    private EditText url;
    private EditText token;
    private TextView listening;
    private TextView caption;
    private TextView speaking;
    private RoomService.Remote remote;
    private PhoneMicrophone microphone;
    private long grant;
    private int lanes;

    @Override
    protected void onCreate(Bundle saved) {
        super.onCreate(saved);
        column = new LinearLayout(this);
        column.setOrientation(LinearLayout.VERTICAL);
        column.setFitsSystemWindows(true);
        Settings settings = Settings.load(this);
        url = addField("Relay URL", settings.relayUrl());
        token = addField("Token", settings.token());
        addButton("Listen", this::listen);
        addButton("Stop", this::stopListening);
        listening = add(new TextView(this), "listening");
        caption = add(new TextView(this), "caption");
        EditText delay = addField("Delay in ms", "0");
        addButton("Set delay", () -> setDelay(delay.getText().toString()));
        addButton("Microphone", this::toggleMicrophone);
        speaking = add(new TextView(this), "speaking");
        EditText words = addField("Your caption", "");
        addButton("Send", () -> sendCaption(words.getText().toString()));
        setContentView(column);
    }

    @Override
    protected void onStart() {
        super.onStart();
        ShowService.captions = caption::setText;
        bindService(new Intent(this, ShowService.class), this, BIND_AUTO_CREATE);
    }

    /** The service plays on. Android gives an app in the background only silence, so the microphone is closed. */
    @Override
    protected void onStop() {
        if (remote != null) {
            remote.unwatch(watcher);
            remote = null;
        }
        ShowService.captions = text -> {};
        unbindService(this);
        closeMicrophone();
        super.onStop();
    }

    @Override
    public void onServiceConnected(ComponentName name, IBinder binder) {
        remote = (RoomService.Remote) binder;
        remote.watch(watcher);
    }

    @Override
    public void onServiceDisconnected(ComponentName name) {
        remote = null;
    }

    @Override
    public void onRequestPermissionsResult(int request, String[] permissions, int[] results) {
        if (results.length > 0 && results[0] == PackageManager.PERMISSION_GRANTED) {
            reportingMistakes(this::toggleMicrophone);
        }
    }

    @Override
    public void onFloor(long newGrant) {
        grant = newGrant;
        showAir();
    }

    @Override
    public void onLanes(int connected) {
        lanes = connected;
        showAir();
    }

    @Override
    public void onEnded(Reason reason) {
        closeMicrophone();
        speaking.setText(reason.name());
    }

    private void listen() {
        Settings settings = pasted();
        RelayUrl.parse(settings.relayUrl());
        String room = TokenRoom.of(settings.token());
        settings.save(this);
        RoomService.play(this, ShowService.class, room, "Live in " + room);
    }

    private void stopListening() {
        if (remote != null) {
            remote.stop();
        }
    }

    private void setDelay(String ms) {
        if (remote != null) {
            remote.setDelay(Duration.ofMillis(Integer.parseInt(ms.trim())));
        }
    }

    private void sendCaption(String text) {
        if (microphone != null) {
            microphone.sendMessage(OutgoingMessage.of("caption", text).capturedAt(System.nanoTime()), result -> {
                if (result != SendResult.ACCEPTED) {
                    caption.setText(result.name());
                }
            });
        }
    }

    private void toggleMicrophone() {
        if (microphone != null) {
            closeMicrophone();
        } else if (checkSelfPermission(Manifest.permission.RECORD_AUDIO) != PackageManager.PERMISSION_GRANTED) {
            requestPermissions(new String[] {Manifest.permission.RECORD_AUDIO}, 0);
        } else {
            Settings settings = pasted();
            microphone = PhoneMicrophone.start(this, settings.relayUrl(), settings::token, this);
            showAir();
        }
    }

    private void closeMicrophone() {
        if (microphone != null) {
            microphone.close();
            microphone = null;
        }
        grant = 0;
        lanes = 0;
        speaking.setText("");
    }

    private void show(PlayerStatus status) {
        listening.setText(
                status.phase() + " " + (status.cause() == Cause.NONE ? status.speakerName() : status.cause()));
    }

    private void showAir() {
        speaking.setText(grant != 0 && lanes > 0 ? "On air" : "Not on air");
    }

    private Settings pasted() {
        return new Settings(
                url.getText().toString().trim(), token.getText().toString().trim());
    }

    private void reportingMistakes(Runnable action) {
        try {
            action.run();
        } catch (IllegalArgumentException e) {
            listening.setText(e.getMessage());
        }
    }

    private EditText addField(String hint, String text) {
        EditText field = add(new EditText(this), hint);
        field.setSingleLine();
        field.setHint(hint);
        field.setText(text);
        return field;
    }

    private void addButton(String label, Runnable action) {
        Button button = add(new Button(this), label);
        button.setText(label);
        button.setOnClickListener(view -> reportingMistakes(action));
    }

    private <V extends TextView> V add(V view, String tag) {
        view.setTag(tag);
        column.addView(view);
        return view;
    }
}
