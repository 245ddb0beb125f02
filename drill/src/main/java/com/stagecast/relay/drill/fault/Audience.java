package com.stagecast.relay.drill.fault;

import java.util.Map;

/** What a pick needs to know of the clients. It is asked on the director, as a fault fires. */
public interface Audience {
    /** The name of the group's largest open room. */
    String room(String group);

    /** How many of the group's listeners each voice server has, by node name; of every group if the name is empty. */
    Map<String, Integer> listenersByServer(String group);
}
