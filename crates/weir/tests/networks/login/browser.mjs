// Usage: node browser.mjs NODE_MODULES USER URL [CODE]
// Signs in as USER with Chromium, through the proxy of HTTPS_PROXY.
const [modules, user, url, code] = process.argv.slice(2);
const { chromium } = await import(`${modules}/playwright-core/index.mjs`);
const { host, username, password } = new URL(process.env.HTTPS_PROXY);
const proxy = { server: host, username, password: decodeURIComponent(password), bypass: "127.0.0.1" };
const browser = await chromium.launch({ executablePath: "/usr/bin/chromium", proxy });
const page = await browser.newPage({ ignoreHTTPSErrors: true });
// The provider's pages import a web font.
await page.route(/fonts\./, (route) => route.abort());
await page.goto(url);
if (code) {
  await page.fill("[name=user_code]", code);
  await page.click("button[type=submit]");
  await page.waitForSelector("text=Confirm Device");
  await page.click("button[autofocus]");
}
await page.fill("[name=login]", user);
await page.fill("[name=password]", "password");
await page.click("button[type=submit]");
await page.click("button:text('Continue')");
await page.waitForSelector(code ? "text=Sign-in Success" : "text=You can close this page");
await browser.close();
