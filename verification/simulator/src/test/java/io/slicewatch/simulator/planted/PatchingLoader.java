package io.slicewatch.simulator.planted;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;

/**
 * Loads its own copy of the project's classes, in which the place of each {@link PlantedBug} passes
 * a value through {@link PlantedBug#spoil}. So the product needs no switches for them.
 */
final class PatchingLoader extends ClassLoader {
  private static final ClassDesc BUG = ClassDesc.of(PlantedBug.class.getName());

  PatchingLoader() {
    super(PatchingLoader.class.getClassLoader());
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith("io.slicewatch.")) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded != null ? loaded : findClass(name);
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    try (InputStream file = getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (file == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] bytes = file.readAllBytes();
      for (PlantedBug bug : PlantedBug.values()) {
        bytes = bug.place().className().equals(name) ? patched(bytes, bug) : bytes;
      }
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  private static byte[] patched(byte[] bytes, PlantedBug bug) {
    ClassTransform patch =
        (type, member) -> {
          if (member instanceof MethodModel method
              && method.methodName().stringValue().matches(bug.place().methods())) {
            type.transformMethod(method, MethodTransform.transformingCode(spoiling(method, bug)));
          } else {
            type.with(member);
          }
        };
    return ClassFile.of().transformClass(ClassFile.of().parse(bytes), patch);
  }

  private static CodeTransform spoiling(MethodModel method, PlantedBug bug) {
    String argument = bug.place().argument();
    MethodTypeDesc signature = method.methodTypeSymbol();
    return new CodeTransform() {
      @Override
      public void atStart(CodeBuilder code) {
        int slot = method.flags().has(AccessFlag.STATIC) ? 0 : 1;
        int place = 0;
        for (ClassDesc type : signature.parameterList()) {
          TypeKind kind = TypeKind.from(type);
          if (type.displayName().equals(argument) || Integer.toString(++place).equals(argument)) {
            spoilTopOfStack(code.loadLocal(kind, slot), type, bug).storeLocal(kind, slot);
          }
          slot += kind.slotSize();
        }
      }

      @Override
      public void accept(CodeBuilder code, CodeElement element) {
        if (argument == null && element instanceof ReturnInstruction) {
          spoilTopOfStack(code, signature.returnType(), bug);
        }
        code.with(element);
      }
    };
  }

  private static CodeBuilder spoilTopOfStack(CodeBuilder code, ClassDesc type, PlantedBug bug) {
    ClassDesc passed = type.isPrimitive() ? type : CD_Object;
    code.loadConstant(bug.ordinal())
        .invokestatic(BUG, "spoil", MethodTypeDesc.of(passed, passed, CD_int));
    return type.isPrimitive() ? code : code.checkcast(type);
  }
}
