package com.stagecast.relay.android;

import android.content.Context;
import android.net.wifi.WifiManager;
import android.os.PowerManager;
import org.jspecify.annotations.Nullable;

/** Keeps the CPU running with the screen off, and keeps Wi-Fi from saving power, which would hold audio up. Android 14 grants the latter only while the app is in view. */
final class Wakefulness {
    private static final String TAG = "stagecast:player";

    private final PowerManager.WakeLock cpu;
    private final WifiManager.@Nullable WifiLock wifi;
    private boolean held;

    Wakefulness(Context context) {
        cpu = context.getSystemService(PowerManager.class).newWakeLock(PowerManager.PARTIAL_WAKE_LOCK, TAG);
        WifiManager radio = context.getSystemService(WifiManager.class);
        wifi = radio == null ? null : radio.createWifiLock(WifiManager.WIFI_MODE_FULL_HIGH_PERF, TAG);
    }

    void hold() {
        if (!held) {
            held = true;
            cpu.acquire();
            if (wifi != null) {
                wifi.acquire();
            }
        }
    }

    void release() {
        if (held) {
            held = false;
            cpu.release();
            if (wifi != null) {
                wifi.release();
            }
        }
    }
}
