// Runs one check: several workers verify the signatures, and then one verifies the exhibit with their results.

import { getElement } from "./elements";
import type { Inputs, Outcome, Request, Response } from "./messages";

const MAX_SHARD_COUNT = 8;
/** Less of an exhibit does not repay a further worker. */
const MIN_SHARD_BYTES = 128 << 10;

const workerUrl = URL.createObjectURL(new Blob([getElement("worker-source").textContent], { type: "text/javascript" }));
let compiledModule: Promise<WebAssembly.Module> | undefined;

function compileModule(): Promise<WebAssembly.Module> {
  const text = atob(getElement("module-base64").textContent);
  const bytes = new Uint8Array(text.length);
  for (let index = 0; index < text.length; index++) bytes[index] = text.charCodeAt(index);
  return WebAssembly.compile(bytes);
}

/** Returns the worker's first response other than progress. */
function runWorker(request: Request, signal: AbortSignal, showProgress: (fraction: number) => void): Promise<Response> {
  signal.throwIfAborted();
  const worker = new Worker(workerUrl);
  return new Promise<Response>((resolve, reject) => {
    signal.addEventListener("abort", () => reject(signal.reason));
    worker.onmessage = ({ data }: MessageEvent<Response>) => {
      if (data.type !== "progress") resolve(data);
      else if (!signal.aborted) showProgress(data.fraction);
    };
    worker.onerror = (event) => resolve({ type: "failure", cause: event.message ?? "the worker did not start" });
    worker.postMessage(request);
  }).finally(() => worker.terminate());
}

/** Throws if the verifier does not finish, or once `signal` is aborted. */
export async function runCheck(
  inputs: Inputs,
  signal: AbortSignal,
  showProgress: (fraction: number) => void,
): Promise<Outcome> {
  const request = { ...inputs, module: await (compiledModule ??= compileModule()), cacheKeys: [] };
  const exhibitBytes = inputs.files.reduce((sum, { file, isOfExhibit }) => sum + (isOfExhibit ? file.size : 0), 0);
  const count = Math.min(
    MAX_SHARD_COUNT,
    navigator.hardwareConcurrency || 1,
    Math.ceil(exhibitBytes / MIN_SHARD_BYTES),
  );
  const fractions = new Array<number>(count).fill(0);
  const runShard = (index: number) =>
    runWorker({ ...request, shard: { index, count } }, signal, (fraction) => {
      fractions[index] = fraction;
      showProgress(Math.min(...fractions) / 2);
    });
  const responses = await Promise.all(fractions.map((_, index) => runShard(index)));
  // The last worker verifies the signatures of a shard that has failed.
  const cacheKeys = responses.flatMap((response) => (response.type === "cacheKeys" ? [response.bytes] : []));
  const response = await runWorker({ ...request, cacheKeys }, signal, (fraction) => showProgress((1 + fraction) / 2));
  if (response.type === "outcome") return response;
  throw new Error(response.type === "failure" ? response.cause : `unexpected response ${response.type}`);
}
