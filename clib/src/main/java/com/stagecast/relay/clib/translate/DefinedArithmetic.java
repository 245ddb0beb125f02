package com.stagecast.relay.clib.translate;

import com.stagecast.relay.clib.bridge.Arithmetic;
import java.util.HashSet;
import java.util.Set;
import org.teavm.model.BasicBlock;
import org.teavm.model.ClassHolder;
import org.teavm.model.ClassHolderTransformer;
import org.teavm.model.ClassHolderTransformerContext;
import org.teavm.model.Instruction;
import org.teavm.model.MethodHolder;
import org.teavm.model.MethodReference;
import org.teavm.model.Program;
import org.teavm.model.Variable;
import org.teavm.model.instructions.BinaryInstruction;
import org.teavm.model.instructions.BinaryOperation;
import org.teavm.model.instructions.CastNumberInstruction;
import org.teavm.model.instructions.IntegerConstantInstruction;
import org.teavm.model.instructions.InvocationType;
import org.teavm.model.instructions.InvokeInstruction;
import org.teavm.model.instructions.LongConstantInstruction;
import org.teavm.model.instructions.NumericOperandType;

/**
 * TeaVM writes Java's shifts, divisions and casts as C's, which are undefined for some operands: clang then drops the code, or
 * the process dies. This gives them Java's meaning.
 */
final class DefinedArithmetic implements ClassHolderTransformer {
    @Override
    public void transformClass(ClassHolder type, ClassHolderTransformerContext context) {
        // The collector may not call code that can throw.
        if (type.getName().startsWith("org.teavm.runtime.") || type.getName().equals(Arithmetic.class.getName())) {
            return;
        }
        for (MethodHolder method : type.getMethods()) {
            if (method.getProgram() != null) {
                transform(method.getProgram());
            }
        }
    }

    private static void transform(Program program) {
        Set<Variable> positive = new HashSet<>();
        for (BasicBlock block : program.getBasicBlocks()) {
            for (Instruction instruction : block) {
                switch (instruction) {
                    case IntegerConstantInstruction constant
                    when constant.getConstant() > 0 -> positive.add(constant.getReceiver());
                    case LongConstantInstruction constant
                    when constant.getConstant() > 0 -> positive.add(constant.getReceiver());
                    case BinaryInstruction binary
                    when isWhole(binary.getOperandType()) -> define(program, binary, positive);
                    case CastNumberInstruction cast
                    when !isWhole(cast.getSourceType()) && isWhole(cast.getTargetType()) -> define(cast);
                    default -> {}
                }
            }
        }
    }

    private static void define(Program program, BinaryInstruction binary, Set<Variable> positive) {
        switch (binary.getOperation()) {
            case SHIFT_LEFT, SHIFT_RIGHT, SHIFT_RIGHT_UNSIGNED -> maskCount(program, binary);
            case DIVIDE, MODULO -> {
                if (!positive.contains(binary.getSecondOperand())) {
                    Class<?> type = classOf(binary.getOperandType());
                    String name = binary.getOperation() == BinaryOperation.DIVIDE ? "divide" : "remainder";
                    replace(
                            binary,
                            new MethodReference(Arithmetic.class, name, type, type, type),
                            binary.getReceiver(),
                            binary.getFirstOperand(),
                            binary.getSecondOperand());
                }
            }
            default -> {}
        }
    }

    private static void define(CastNumberInstruction cast) {
        String name = cast.getTargetType() == NumericOperandType.INT ? "toInt" : "toLong";
        replace(
                cast,
                new MethodReference(
                        Arithmetic.class, name, classOf(cast.getSourceType()), classOf(cast.getTargetType())),
                cast.getReceiver(),
                cast.getValue());
    }

    private static void maskCount(Program program, BinaryInstruction shift) {
        IntegerConstantInstruction mask = new IntegerConstantInstruction();
        mask.setConstant((shift.getOperandType() == NumericOperandType.LONG ? Long.SIZE : Integer.SIZE) - 1);
        mask.setReceiver(program.createVariable());
        BinaryInstruction masked = new BinaryInstruction(BinaryOperation.AND, NumericOperandType.INT);
        masked.setFirstOperand(shift.getSecondOperand());
        masked.setSecondOperand(mask.getReceiver());
        masked.setReceiver(program.createVariable());
        shift.insertPrevious(mask);
        shift.insertPrevious(masked);
        shift.setSecondOperand(masked.getReceiver());
    }

    private static void replace(Instruction old, MethodReference method, Variable receiver, Variable... arguments) {
        InvokeInstruction call = new InvokeInstruction();
        call.setType(InvocationType.SPECIAL);
        call.setMethod(method);
        call.setArguments(arguments);
        call.setReceiver(receiver);
        call.setLocation(old.getLocation());
        old.replace(call);
    }

    private static boolean isWhole(NumericOperandType type) {
        return type == NumericOperandType.INT || type == NumericOperandType.LONG;
    }

    private static Class<?> classOf(NumericOperandType type) {
        return switch (type) {
            case INT -> int.class;
            case LONG -> long.class;
            case FLOAT -> float.class;
            case DOUBLE -> double.class;
        };
    }
}
