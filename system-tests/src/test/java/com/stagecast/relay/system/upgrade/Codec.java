package com.stagecast.relay.system.upgrade;

import com.fasterxml.jackson.databind.JsonNode;
import com.stagecast.relay.protocol.wire.Writer;
import java.lang.classfile.instruction.LocalVariable;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A method that turns plain values into bytes. They are found, so that none can be forgotten.
 *
 * @param parameters their names
 */
record Codec(Method method, List<String> parameters) {
    /** Names the receiver among the inputs. */
    private static final String THIS = "this";

    /** A parameter of this name is given the level in force. */
    private static final String LEVEL = "level";

    static final List<Codec> ALL = Stream.concat(Product.CLASSES.stream(), Stream.of(Credentials.class))
            .flatMap(type -> Stream.of(type.getDeclaredMethods()))
            .filter(Codec::writes)
            .map(method -> new Codec(method, parametersOf(method)))
            .filter(codec -> !codec.inputs().isEmpty()
                    && codec.inputs().values().stream().allMatch(Samples::canMake))
            .sorted(Comparator.comparing(Codec::name).thenComparing(codec -> codec.method.toString()))
            .toList();

    String name() {
        return Product.nameOf(method.getDeclaringClass()) + "." + method.getName();
    }

    Map<String, Type> inputs() {
        Map<String, Type> inputs = new LinkedHashMap<>();
        if (!Modifier.isStatic(method.getModifiers())) {
            inputs.put(THIS, method.getDeclaringClass());
        }
        for (int i = 0; i < parameters.size(); i++) {
            if (method.getParameterTypes()[i] != Writer.class && !isLevel(i)) {
                inputs.put(parameters.get(i), method.getGenericParameterTypes()[i]);
            }
        }
        return inputs;
    }

    byte[] write(JsonNode inputs, int level) throws ReflectiveOperationException {
        Writer out = new Writer();
        List<Object> arguments = new ArrayList<>();
        for (int i = 0; i < parameters.size(); i++) {
            Type type = method.getGenericParameterTypes()[i];
            arguments.add(
                    type == Writer.class
                            ? out
                            : isLevel(i) ? level : Samples.make(type, inputs.path(parameters.get(i))));
        }
        Object receiver = Modifier.isStatic(method.getModifiers())
                ? null
                : Samples.make(method.getDeclaringClass(), inputs.path(THIS));
        method.setAccessible(true);
        return switch (method.invoke(receiver, arguments.toArray())) {
            case byte[] bytes -> bytes;
            case Writer written -> written.toBytes();
            case null, default -> out.toBytes();
        };
    }

    private boolean isLevel(int parameter) {
        return parameters.get(parameter).equals(LEVEL) && method.getParameterTypes()[parameter] == int.class;
    }

    private static boolean writes(Method method) {
        return (method.getModifiers() & (Modifier.PRIVATE | Modifier.ABSTRACT)) == 0
                && !method.isSynthetic()
                && method.getName().matches("write.*|toBytes|toJson|seal")
                && (List.of(method.getParameterTypes()).contains(Writer.class)
                        || List.of(Writer.class, byte[].class).contains(method.getReturnType()));
    }

    private static List<String> parametersOf(Method method) {
        String descriptor = MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                .toMethodDescriptorString();
        return Product.bytecodeOf(method.getDeclaringClass()).methods().stream()
                .filter(each -> each.methodName().equalsString(method.getName())
                        && each.methodType().equalsString(descriptor))
                .flatMap(each -> each.code().orElseThrow().elementStream())
                .filter(LocalVariable.class::isInstance)
                .map(LocalVariable.class::cast)
                .sorted(Comparator.comparingInt(LocalVariable::slot))
                .map(variable -> variable.name().stringValue())
                .filter(name -> !name.equals(THIS))
                .limit(method.getParameterCount())
                .toList();
    }
}
