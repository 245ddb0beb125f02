package com.stagecast.relay.android;

import android.content.Context;
import android.net.ConnectivityManager;
import android.net.LinkAddress;
import android.net.LinkProperties;
import android.net.Network;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Says when the phone has moved to another network, or has lost an address on its present one. Android calls it on one thread. */
final class NetworkWatch extends ConnectivityManager.NetworkCallback {
    private final ConnectivityManager connectivity;
    private final Runnable onChange;
    private @Nullable Network network;
    private List<LinkAddress> addresses = List.of();

    NetworkWatch(Context context, Runnable onChange) {
        this.onChange = onChange;
        connectivity = context.getSystemService(ConnectivityManager.class);
        network = connectivity.getActiveNetwork();
        connectivity.registerDefaultNetworkCallback(this);
    }

    @Override
    public void onAvailable(Network available) {
        if (!available.equals(network)) {
            network = available;
            addresses = List.of();
            onChange.run();
        }
    }

    @Override
    public void onLinkPropertiesChanged(Network changed, LinkProperties link) {
        if (!link.getLinkAddresses().containsAll(addresses)) {
            onChange.run();
        }
        addresses = link.getLinkAddresses();
    }

    /** Call it once. */
    void stop() {
        connectivity.unregisterNetworkCallback(this);
    }
}
