package com.stagecast.relay.clib.translate;

import java.util.stream.IntStream;
import org.teavm.model.BasicBlock;
import org.teavm.model.ClassHolder;
import org.teavm.model.ClassHolderTransformer;
import org.teavm.model.ClassHolderTransformerContext;
import org.teavm.model.Instruction;
import org.teavm.model.MethodHolder;
import org.teavm.model.MethodReference;
import org.teavm.model.Variable;
import org.teavm.model.instructions.ConstructArrayInstruction;
import org.teavm.model.instructions.ConstructMultiArrayInstruction;
import org.teavm.model.instructions.IntegerConstantInstruction;
import org.teavm.model.instructions.InvocationType;
import org.teavm.model.instructions.InvokeInstruction;

/**
 * Closes the three ways in which Java code could touch memory that is not its own. TeaVM does not check a new array's length,
 * its checks in {@code arraycopy} overflow, and its buffers for C have wrong checks around raw pointers. It must run before
 * TeaVM's own transformers.
 */
final class CheckedMemory implements ClassHolderTransformer {
    /** This part is translated. */
    static final class Checks {
        /** No sum or size in bytes overflows below this, and no client needs an array nearly as long. */
        private static final int LONGEST_ARRAY = 1 << 22;

        private Checks() {}

        static void length(int length) {
            if (length < 0) {
                throw new NegativeArraySizeException();
            }
            if (length > LONGEST_ARRAY) {
                throw new OutOfMemoryError("an array is too long");
            }
        }

        static void index(int index) {
            if (index > LONGEST_ARRAY) {
                throw new IndexOutOfBoundsException();
            }
        }
    }

    @Override
    public void transformClass(ClassHolder type, ClassHolderTransformerContext context) {
        for (MethodHolder method : type.getMethods()) {
            if (method.getProgram() != null) {
                method.getProgram().getBasicBlocks().forEach(block -> transform(type.getName(), block));
            }
        }
    }

    private static void transform(String type, BasicBlock block) {
        for (Instruction instruction : block) {
            switch (instruction) {
                case ConstructArrayInstruction array -> check("length", array.getSize(), array);
                case ConstructMultiArrayInstruction arrays ->
                    arrays.getDimensions().forEach(length -> check("length", length, arrays));
                case InvokeInstruction copy
                when calls(copy, "doArrayCopy") ->
                    IntStream.of(1, 3, 4)
                            .forEach(
                                    number -> check("index", copy.getArguments().get(number), copy));
                case InvokeInstruction question
                when calls(question, "isC") && type.startsWith("java.nio.") -> {
                    IntegerConstantInstruction no = new IntegerConstantInstruction(); // which picks buffers on arrays
                    no.setReceiver(question.getReceiver());
                    question.replace(no);
                }
                default -> {}
            }
        }
    }

    private static boolean calls(InvokeInstruction call, String name) {
        return call.getMethod().getName().equals(name);
    }

    private static void check(String name, Variable number, Instruction user) {
        InvokeInstruction call = new InvokeInstruction();
        call.setType(InvocationType.SPECIAL);
        call.setMethod(new MethodReference(Checks.class, name, int.class, void.class));
        call.setArguments(number);
        user.insertPrevious(call);
    }
}
