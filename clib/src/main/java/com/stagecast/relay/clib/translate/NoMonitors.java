package com.stagecast.relay.clib.translate;

import org.teavm.model.BasicBlock;
import org.teavm.model.ClassHolder;
import org.teavm.model.ClassHolderTransformer;
import org.teavm.model.ClassHolderTransformerContext;
import org.teavm.model.ElementModifier;
import org.teavm.model.Instruction;
import org.teavm.model.MethodHolder;
import org.teavm.model.instructions.MonitorEnterInstruction;
import org.teavm.model.instructions.MonitorExitInstruction;

/** Takes every {@code synchronized} out. TeaVM loses a monitor that is held during a collection, and the core runs under one lock anyway. */
final class NoMonitors implements ClassHolderTransformer {
    @Override
    public void transformClass(ClassHolder type, ClassHolderTransformerContext context) {
        for (MethodHolder method : type.getMethods()) {
            method.getModifiers().remove(ElementModifier.SYNCHRONIZED);
            if (method.getProgram() != null) {
                method.getProgram().getBasicBlocks().forEach(NoMonitors::transform);
            }
        }
    }

    private static void transform(BasicBlock block) {
        for (Instruction instruction : block) {
            if (instruction instanceof MonitorEnterInstruction || instruction instanceof MonitorExitInstruction) {
                instruction.delete();
            }
        }
    }
}
