package dev.attest.faults;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaPackage;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import org.junit.jupiter.api.Test;

/** No package depends on itself through others, at any level. Only this module has all modules on its class path. */
class PackageCycleTest {
    @Test
    void packagesHaveNoCyclesAtAnyLevel() {
        JavaClasses classes = new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .withImportOption(location -> !location.contains("-tests.jar"))
                .importPackages("dev.attest");
        JavaPackage root = classes.getPackage("dev.attest");
        assertThat(root.getSubpackages())
                .extracting(JavaPackage::getRelativeName)
                .contains("bench", "cli", "dsl", "log", "recovery", "s3", "store", "task");

        checkLevel(root, classes);
    }

    private static void checkLevel(JavaPackage parent, JavaClasses classes) {
        if (!parent.getSubpackages().isEmpty()) {
            slices().assignedFrom(new ChildSlices(parent.getName()))
                    .should()
                    .beFreeOfCycles()
                    .check(classes);
            parent.getSubpackages().forEach(child -> checkLevel(child, classes));
        }
    }

    /** One slice has the classes of {@code parentName} itself, and one each of its children with their descendants. */
    private record ChildSlices(String parentName) implements SliceAssignment {
        @Override
        public SliceIdentifier getIdentifierOf(JavaClass type) {
            String name = type.getPackageName() + ".";
            if (!name.startsWith(parentName + ".")) {
                return SliceIdentifier.ignore();
            }
            int childEnd = name.indexOf('.', parentName.length() + 1);
            return SliceIdentifier.of(childEnd < 0 ? parentName : name.substring(0, childEnd));
        }

        @Override
        public String getDescription() {
            return "the children of " + parentName;
        }
    }
}
