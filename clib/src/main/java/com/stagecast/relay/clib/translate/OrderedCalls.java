package com.stagecast.relay.clib.translate;

import org.teavm.backend.c.CTarget;
import org.teavm.backend.c.TeaVMCHost;
import org.teavm.backend.c.generate.CNameProvider;
import org.teavm.dependency.DependencyAnalyzer;
import org.teavm.interop.Import;
import org.teavm.interop.Unmanaged;
import org.teavm.interop.c.Include;
import org.teavm.model.BasicBlock;
import org.teavm.model.Instruction;
import org.teavm.model.MethodReader;
import org.teavm.model.MethodReference;
import org.teavm.model.Program;
import org.teavm.model.instructions.CloneArrayInstruction;
import org.teavm.model.instructions.ConstructArrayInstruction;
import org.teavm.model.instructions.ConstructInstruction;
import org.teavm.model.instructions.ConstructMultiArrayInstruction;
import org.teavm.model.instructions.InvocationType;
import org.teavm.model.instructions.InvokeInstruction;

/**
 * TeaVM nests calls as Java does, but C may evaluate operands in any order: gcc reads {@code ipv4(in.i32(), in.u16())} from the
 * right. An empty statement after each call, and after whatever may run the collector, keeps that a statement of its own.
 */
final class OrderedCalls extends CTarget implements TeaVMCHost { // plugins see only what it implements itself
    private static final MethodReference NOTHING = new MethodReference(Empty.class, "statement", void.class);

    @Include(value = "bridge.h", isSystem = false)
    static final class Empty {
        private Empty() {}

        @Unmanaged
        @Import(name = "sc_nothing")
        static native void statement();
    }

    OrderedCalls() {
        super(new CNameProvider());
    }

    @Override
    public void contributeDependencies(DependencyAnalyzer analyzer) {
        super.contributeDependencies(analyzer);
        analyzer.linkMethod(NOTHING).use();
    }

    @Override
    public void afterOptimizations(Program program, MethodReader method) {
        super.afterOptimizations(program, method);
        for (BasicBlock block : program.getBasicBlocks()) {
            for (Instruction instruction : block) {
                if (hasValueAndEffect(instruction)) {
                    InvokeInstruction nothing = new InvokeInstruction();
                    nothing.setType(InvocationType.SPECIAL);
                    nothing.setMethod(NOTHING);
                    instruction.insertNext(nothing);
                }
            }
        }
    }

    private static boolean hasValueAndEffect(Instruction instruction) {
        return (instruction instanceof InvokeInstruction call && call.getReceiver() != null)
                || instruction instanceof ConstructInstruction
                || instruction instanceof ConstructArrayInstruction
                || instruction instanceof ConstructMultiArrayInstruction
                || instruction instanceof CloneArrayInstruction;
    }
}
