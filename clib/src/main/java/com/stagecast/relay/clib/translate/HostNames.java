package com.stagecast.relay.clib.translate;

import org.teavm.model.ClassHolder;
import org.teavm.model.ClassHolderTransformer;
import org.teavm.model.ClassHolderTransformerContext;
import org.teavm.model.MethodDescriptor;
import org.teavm.model.emit.ProgramEmitter;

/** Replaces the check of a host's name in TeaVM's {@code URI}, which throws for a name that ends in a dot. */
final class HostNames implements ClassHolderTransformer {
    /** This part is translated. */
    static final class Rule {
        private Rule() {}

        /** As RFC 2396 has it. */
        static boolean isValid(String name) {
            String[] labels = (name.endsWith(".") ? name.substring(0, name.length() - 1) : name).split("\\.", -1);
            for (String label : labels) {
                if (!label.matches("[A-Za-z0-9-]++") || label.startsWith("-") || label.endsWith("-")) {
                    return false;
                }
            }
            return labels.length == 1 || labels[labels.length - 1].charAt(0) > '9';
        }
    }

    @Override
    public void transformClass(ClassHolder type, ClassHolderTransformerContext context) {
        if (type.getName().equals("java.net.URI$Helper")) {
            ProgramEmitter body = ProgramEmitter.create(
                    type.getMethod(new MethodDescriptor("isValidDomainName", String.class, boolean.class)),
                    context.getHierarchy());
            body.invoke(Rule.class, "isValid", boolean.class, body.var(1, String.class))
                    .returnValue();
        }
    }
}
