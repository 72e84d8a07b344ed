// Tests the page of `tidewater fleet --http` in Chromium, through a power cut of store and fleet.
// Run it with `.ci/run fleet_page`. If SCREENSHOT names a file, the page is saved there.

const assert = require('node:assert/strict');
const { execFileSync, spawn } = require('node:child_process');
const { once } = require('node:events');
const { mkdtempSync, rmSync } = require('node:fs');
const { tmpdir } = require('node:os');
const { join } = require('node:path');
const { createInterface } = require('node:readline');
const { test } = require('node:test');
const { chromium } = require('playwright-core');

const PATIENCE_MS = 60_000;
const MARKUP = '<img src=x onerror="document.title=1"><b>&amp;\\';
/** A loopback address of this process's own, so that its ports are free again after the cut. */
const HOST = `127.254.${(process.pid >> 7) % 256}.${1 + (process.pid % 128)}`;
const ENDPOINT = `http://${HOST}:22379`;
const PEER = `http://${HOST}:22380`;

/** @type {Set<import('node:child_process').ChildProcess>} */
const running = new Set();

/** @type {(...args: string[]) => import('node:child_process').ChildProcess} */
function tidewater(...args) {
  const env = args[0] === 'serve' ? {} : { TIDEWATER_ENDPOINTS: ENDPOINT };
  const child = spawn(process.env.TIDEWATER_BIN, args, {
    env,
    stdio: ['ignore', 'pipe', 'inherit'],
  });
  running.add(child);
  return child.on('exit', () => running.delete(child));
}

/** @type {(children: Iterable<import('node:child_process').ChildProcess>) => Promise<unknown>} */
function kill(children) {
  return Promise.all([...children].map((child) => child.kill('SIGKILL') && once(child, 'exit')));
}

test('the page plots a power cut and the recovery, and names stay text', async (t) => {
  const folder = mkdtempSync(join(tmpdir(), 'fleet-page-'));
  t.after(() => kill(running).then(() => rmSync(folder, { recursive: true })));
  const serve = () =>
    tidewater(
      'serve',
      '--name=one',
      `--data-dir=${folder}`,
      '--log-level=warn',
      `--listen-client-urls=${ENDPOINT}`,
      `--advertise-client-urls=${ENDPOINT}`,
      `--listen-peer-urls=${PEER}`,
      `--initial-advertise-peer-urls=${PEER}`,
      `--initial-cluster=one=${PEER}`,
    );
  const register = (service, address) => tidewater('register', service, address, '--ttl=600');
  const elect = () => tidewater('elect', `/elections/${MARKUP}`, 'a:1', '--ttl=4');
  const store = serve();
  const fleet = [register('api', 'a:1'), register('api', 'a:2'), register(MARKUP, 'b:1'), elect()];
  const monitor = tidewater('fleet', '--http=127.0.0.1:0', '--json');
  const { url } = JSON.parse((await once(createInterface(monitor.stdout), 'line'))[0]);

  const executablePath = execFileSync('sh', ['-c', 'command -v chromium']).toString().trim();
  const browser = await chromium.launch({
    executablePath,
    args: ['--disable-gpu', '--disable-quic'],
  });
  t.after(() => browser.close());
  const page = await browser.newPage({ locale: 'en-US' });
  page.setDefaultTimeout(PATIENCE_MS);
  const problems = [];
  page.on('pageerror', (error) => problems.push(error.message));
  page.on('console', (message) => message.type() === 'error' && problems.push(message.text()));
  page.on('request', (request) => request.url().startsWith(url) || problems.push(request.url()));
  const shows = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

  await page.goto(url);
  await shows('#instances', '3 of 3');
  await shows('#elections', '1 of 1');
  await shows('#verdict', 'All back');
  await shows('#instances-plot .back');

  await kill([store, ...fleet]);
  await shows('#verdict', 'State unknown');
  await shows('#warning', 'Waiting for the store');
  await shows('#instances-plot .gap');

  serve();
  await shows('#instances-note', '3 silent');
  await shows('#instances-plot .silent');
  register('api', 'a:1');
  register('api', 'a:2');
  await shows('#instances', '2 of 3');
  await shows('#verdict', 'Services are empty');
  await shows('#election-rows', 'No candidates');
  const names = () => page.locator('td:first-child').allTextContents();
  assert.deepEqual(await names(), [MARKUP, 'api', `/elections/${MARKUP}`]);
  assert.equal(await page.locator('main img, main b').count(), 0);
  if (process.env.SCREENSHOT)
    await page.screenshot({ path: process.env.SCREENSHOT, fullPage: true });

  await page.setViewportSize({ width: 375, height: 700 });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 375);
  assert.ok((await page.evaluate(() => document.querySelector('td').offsetWidth)) > 140);
  await page.fill('#filter', 'API ');
  assert.deepEqual(await names(), ['api', `/elections/${MARKUP}`]);

  register(MARKUP, 'b:1');
  elect();
  await shows('#verdict', 'All back');
  const extra = register('api', 'a:9');
  await once(createInterface(extra.stdout), 'line');
  extra.kill();
  await shows('#verdict', 'Back, with 1 stopped');
  await page.reload();
  await shows('#instances-plot .silent');
  assert.deepEqual(problems, []);

  await kill([monitor]);
  await shows('#warning', 'does not answer');
  await shows('#verdict', 'State unknown');
});
