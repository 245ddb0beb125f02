package com.stagecast.relay.control.registry.recovery;

import com.stagecast.relay.control.registry.log.Proposer;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;

/** The leader gives each new directory the number of its history, and notes which history each directory is in. */
public final class Foundings {
    private final Mesh mesh;
    private final RegistryState state;

    public Foundings(Mesh mesh, RegistryState state) {
        this.mesh = mesh;
        this.state = state;
    }

    public void onQuestion(Link from) {
        if (from.role() == Role.DIRECTORY
                && mesh.catalog().node(from.node()) != null
                && state.foundedCells().isUnfounded(from.cell())
                && !mesh.histories().hasAny(from.cell())) {
            from.send(new Writer().choice(Topic.FOUNDING).varint(mesh.clock().nowMs()));
        }
    }

    public void tend(Proposer proposer) {
        for (Cell cell : mesh.catalog().cells()) {
            if (state.foundedCells().isUnfounded(cell.name())
                    && mesh.histories().hasAny(cell.name())) {
                proposer.propose(new Command.Founded(cell.name()));
            }
            if (mesh.histories().hasAny(cell.name())) {
                Cell.History latest = mesh.histories().latestOf(cell);
                if (!latest.equals(cell.history())) {
                    proposer.propose(new Command.NoteHistory(cell.name(), latest));
                }
            }
        }
    }
}
