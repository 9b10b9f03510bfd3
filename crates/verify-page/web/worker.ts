// Runs the verifier's WebAssembly module for one request. `src/host.rs` declares the imports.

import type { ChosenFile, Request, Response } from "./messages";

// The declarations of a worker's globals conflict with those of a page.
declare const FileReaderSync: new () => { readAsArrayBuffer(blob: Blob): ArrayBuffer };

const SLICE_BYTES = 1 << 20;
/** The evidence and the rows are read side by side, from different offsets. */
const MAX_CACHED_SLICE_COUNT = 8;

function sendResponse(response: Response): void {
  self.postMessage(response);
}

/** Reads files by slices, and reports the fraction of the exhibit that has been read. */
class SliceReader {
  /** In the order of their last use. */
  private readonly slices = new Map<string, Uint8Array>();
  private readonly countedKeys = new Set<string>();
  private readonly exhibitBytes: number;
  private countedBytes = 0;

  constructor(private readonly files: ChosenFile[]) {
    this.exhibitBytes = files.reduce((sum, { file, isOfExhibit }) => sum + (isOfExhibit ? file.size : 0), 0);
  }

  /** Fills `buffer` up to the end of the file, and returns the number of bytes. */
  readBytes(fileIndex: number, offset: number, buffer: Uint8Array): number {
    const length = Math.max(0, Math.min(buffer.length, this.files[fileIndex].file.size - offset));
    for (let doneLength = 0; doneLength < length;) {
      const start = (offset + doneLength) % SLICE_BYTES;
      const bytes = this.getSlice(fileIndex, offset + doneLength - start).subarray(start, start + length - doneLength);
      if (bytes.length === 0) throw new Error("the file is shorter than its size");
      buffer.set(bytes, doneLength);
      doneLength += bytes.length;
    }
    return length;
  }

  private getSlice(fileIndex: number, offset: number): Uint8Array {
    const key = `${fileIndex}:${offset}`;
    const { file, isOfExhibit } = this.files[fileIndex];
    const slice =
      this.slices.get(key) ??
      new Uint8Array(new FileReaderSync().readAsArrayBuffer(file.slice(offset, offset + SLICE_BYTES)));
    this.slices.delete(key);
    this.slices.set(key, slice);
    if (this.slices.size > MAX_CACHED_SLICE_COUNT) this.slices.delete(this.slices.keys().next().value!);
    if (isOfExhibit && !this.countedKeys.has(key)) {
      this.countedKeys.add(key);
      this.countedBytes += slice.length;
      sendResponse({ type: "progress", fraction: this.countedBytes / this.exhibitBytes });
    }
    return slice;
  }
}

async function runVerifier(request: Request): Promise<void> {
  const reader = new SliceReader(request.files);
  const files = request.files.map(({ path, file }) => ({ path, size: file.size }));
  const shard = request.shard && { ...request.shard, path: request.exhibitPath, fingerprint: request.fingerprint };
  const requestBytes = new TextEncoder().encode(JSON.stringify({ arguments: request.arguments, files, shard }));
  // Pointers arrive as signed numbers, and the memory's buffer changes when it grows.
  const getMemory = (pointer: number, length: number): Uint8Array =>
    new Uint8Array((instance.exports.memory as WebAssembly.Memory).buffer, pointer >>> 0, length >>> 0);
  const host = {
    read_request: (pointer: number, length: number) => getMemory(pointer, length).set(requestBytes),
    read_file: (fileIndex: number, offset: bigint, pointer: number, length: number) => {
      try {
        return reader.readBytes(fileIndex, Number(BigInt.asUintN(64, offset)), getMemory(pointer, length));
      } catch {
        return -1;
      }
    },
    read_cache_keys: (pointer: number) => {
      for (const bytes of request.cacheKeys) {
        getMemory(pointer, bytes.length).set(bytes);
        pointer += bytes.length;
      }
    },
    write_cache_keys: (pointer: number, length: number) =>
      sendResponse({ type: "cacheKeys", bytes: getMemory(pointer, length).slice() }),
    get_time_ms: () => BigInt(Date.now()),
    write_response: (pointer: number, length: number) =>
      sendResponse(JSON.parse(new TextDecoder().decode(getMemory(pointer, length)))),
  };
  // The ZIP library links wasm-bindgen for encryption, which leaves imports that the verifier never calls.
  const imports: WebAssembly.Imports = {};
  for (const entry of WebAssembly.Module.imports(request.module)) {
    (imports[entry.module] ??= {})[entry.name] = () => {
      throw new Error(`the module called ${entry.name}, which the page does not provide`);
    };
  }
  const instance = await WebAssembly.instantiate(request.module, { ...imports, host });
  const cacheKeysLength = request.cacheKeys.reduce((sum, bytes) => sum + bytes.length, 0);
  (instance.exports.handle_request as (...lengths: number[]) => void)(requestBytes.length, cacheKeysLength);
}

self.onmessage = (event: MessageEvent<Request>) =>
  runVerifier(event.data).catch((error) => sendResponse({ type: "failure", cause: String(error) }));
