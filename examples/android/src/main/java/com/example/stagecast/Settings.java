package com.example.stagecast;

import android.content.Context;
import android.content.SharedPreferences;

/** What the user has pasted in. A real app knows its relay URL, and gets its tokens from its backend. */
record Settings(String relayUrl, String token) {
    static Settings load(Context context) {
        return new Settings(store(context).getString("url", ""), store(context).getString("token", ""));
    }

    void save(Context context) {
        store(context)
                .edit()
                .putString("url", relayUrl)
                .putString("token", token)
                .apply();
    }

    private static SharedPreferences store(Context context) {
        return context.getSharedPreferences("settings", Context.MODE_PRIVATE);
    }
}
