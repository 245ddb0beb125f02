package com.stagecast.relay.system.upgrade;

import com.stagecast.relay.protocol.wire.Tagged;
import com.stagecast.relay.protocol.wire.Writer;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.DirectMethodHandleDesc;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** What the bytecode says of the formats. Most messages of the audio's path are written in place, and have no value to take a sample of. */
final class Layouts {
    private static final String WRITER = Writer.class.descriptorString();
    private static final Set<String> NO_FIELD =
            Set.of("<init>", "array", "length", "toBytes", "clear", "truncate", "varintBytes");

    private Layouts() {}

    /** A line for each method that writes fields: its name, and those in their order. */
    static List<String> ofMethods() {
        List<String> lines = new ArrayList<>();
        for (Class<?> type : Product.CLASSES) {
            for (MethodModel method : Product.bytecodeOf(type).methods()) {
                String fields = String.join(" ", fieldsOf(method));
                String name = method.methodName().stringValue().replaceAll("lambda\\$|\\$\\d+", "");
                if (!fields.isEmpty()) {
                    lines.add(Product.nameOf(type) + "." + name + "\t" + fields);
                }
            }
        }
        return lines.stream().sorted().toList();
    }

    /** A line for each constant of an enum that is sent or stored, with its tag. */
    static List<String> ofEnums() {
        return Product.CLASSES.stream()
                .filter(type -> type.isEnum() && Tagged.class.isAssignableFrom(type))
                .flatMap(type -> Stream.of(type.getEnumConstants())
                        .map(constant -> Product.nameOf(type) + "\t" + ((Tagged) constant).tag() + "\t"
                                + ((Enum<?>) constant).name()))
                .toList();
    }

    private static List<String> fieldsOf(MethodModel method) {
        List<String> fields = new ArrayList<>();
        List<Instruction> code = codeOf(method);
        for (int i = 0; i < code.size(); i++) {
            if (code.get(i) instanceof InvokeInstruction call && i > 0) {
                String name = call.name().stringValue();
                if (call.owner().asSymbol().descriptorString().equals(WRITER) && !NO_FIELD.contains(name)) {
                    fields.add(name + constantIn(code.get(i - 1)));
                } else if (call.type().stringValue().contains(WRITER) && name.startsWith("write")) {
                    fields.add(simpleName(call.owner()));
                }
            } else if (code.get(i) instanceof InvokeDynamicInstruction lambda) {
                lambda.bootstrapArgs().stream()
                        .filter(DirectMethodHandleDesc.class::isInstance)
                        .map(DirectMethodHandleDesc.class::cast)
                        .filter(target -> target.owner().descriptorString().equals(WRITER))
                        .forEach(target -> fields.add(target.methodName()));
            }
        }
        return fields;
    }

    private static String constantIn(Instruction argument) {
        return switch (argument) {
            case ConstantInstruction constant when constant.constantValue() instanceof Number number -> "=" + number;
            case FieldInstruction field
            when field.owner().asSymbol().equals(field.typeSymbol()) ->
                "=" + field.name().stringValue();
            default -> "";
        };
    }

    private static String simpleName(ClassEntry type) {
        return type.asInternalName().replaceAll(".*[/$]", "");
    }

    private static List<Instruction> codeOf(MethodModel method) {
        return method.code().stream()
                .flatMap(code -> code.elementStream())
                .filter(Instruction.class::isInstance)
                .map(Instruction.class::cast)
                .toList();
    }
}
