package com.stagecast.relay.clib.translate;

import java.util.List;
import org.teavm.interop.Unmanaged;
import org.teavm.model.ClassHolder;
import org.teavm.model.ClassHolderTransformer;
import org.teavm.model.ClassHolderTransformerContext;
import org.teavm.model.MethodDescriptor;
import org.teavm.runtime.ExceptionHandling;

/**
 * Shows the collector the exceptions that TeaVM throws for a bad index, a null or a bad cast. It makes them in methods that the
 * collector does not look into, so a collection during the constructor would free the exception that is about to be thrown.
 */
final class RootedThrows implements ClassHolderTransformer {
    private static final List<String> THROWERS =
            List.of("throwArrayIndexOutOfBoundsException", "throwNullPointerException", "throwClassCastException");

    @Override
    public void transformClass(ClassHolder type, ClassHolderTransformerContext context) {
        if (type.getName().equals(ExceptionHandling.class.getName())) {
            for (String name : THROWERS) {
                type.getMethod(new MethodDescriptor(name, void.class))
                        .getAnnotations()
                        .remove(Unmanaged.class.getName());
            }
        }
    }
}
