package dev.attest.cli.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.attest.cli.common.HttpEndpoints;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Needs {@code chromium} and {@code chromedriver} on PATH. Leaves a screenshot in target/status-page.png. */
class StatusPageTest {
    @Test
    void showsAndFilters2048TasksAsText() throws IOException {
        AtomicBoolean isLogReachable = new AtomicBoolean(true);
        ChromeDriver browser = startBrowser();
        try (HttpEndpoints endpoints = new HttpEndpoints("127.0.0.1", 0)) {
            StatusPage.servePage(endpoints, () -> {
                if (!isLogReachable.get()) {
                    throw new IllegalStateException("no broker answers");
                }
                return SampleStatus.createStatus();
            });
            browser.get("http://127.0.0.1:" + endpoints.getPort());
            waitForText(browser, "#count", "2048 of 2048 tasks");
            Files.write(Path.of("target", "status-page.png"), browser.getScreenshotAs(OutputType.BYTES));
            assertThat(readText(browser, "#tasks tr")).contains("HALTED", SampleStatus.MARKUP);
            assertThat(readText(browser, "#workers")).contains(SampleStatus.MARKUP);
            assertThat(browser.findElements(By.tagName("img"))).isEmpty();

            browser.findElement(By.id("filter")).sendKeys("rebuild");
            waitForText(browser, "#count", "1 of 2048 tasks");
            assertThat(readText(browser, "#tasks")).contains("ACQUIRING 40%");
            browser.executeScript(
                    "[...document.querySelectorAll('.worker b')].find(b => b.textContent === 'worker-1').click()");
            waitForText(browser, "#count", "13 of 2048 tasks");

            isLogReachable.set(false);
            waitForText(browser, "#error", "no broker answers");
        } finally {
            browser.quit();
        }
    }

    private static void waitForText(ChromeDriver browser, String selector, String expected) {
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(readText(browser, selector)).contains(expected));
    }

    /** Reads in one step, since the page replaces its rows at each refresh. */
    private static String readText(ChromeDriver browser, String selector) {
        return (String) browser.executeScript("return document.querySelector(arguments[0]).textContent", selector);
    }

    private static ChromeDriver startBrowser() {
        ChromeOptions options = new ChromeOptions()
                .setBinary(findExecutable("chromium"))
                .addArguments(
                        "--headless",
                        "--disable-gpu",
                        "--disable-quic",
                        "--no-first-run",
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--disable-sync",
                        "--window-size=1400,1000");
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        return new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(findExecutable("chromedriver"))
                        .build(),
                options);
    }

    private static File findExecutable(String name) {
        Optional<File> executable = Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                .map(directory -> new File(directory, name))
                .filter(File::canExecute)
                .findFirst();
        assumeTrue(executable.isPresent(), name + " is not on PATH");
        return executable.get();
    }
}
