// What the page and its worker send to each other.

export interface ChosenFile {
  /** The path by which `arguments` name it. */
  path: string;
  file: File;
  /** Whether reading it counts as progress. */
  isOfExhibit: boolean;
}

export interface Inputs {
  /** The arguments of `pastnet-verify`. */
  arguments: string[];
  files: ChosenFile[];
  exhibitPath: string;
  fingerprint: string;
}

export interface Request extends Inputs {
  module: WebAssembly.Module;
  /** The part of the signatures to verify in advance. The response is then their cache keys. */
  shard?: { index: number; count: number };
  cacheKeys: Uint8Array[];
}

export interface Outcome {
  type: "outcome";
  exitCode: number;
  isInputMismatch: boolean;
  findings: string | null;
  conclusion: string;
  report: string | null;
}

export type Response =
  | Outcome
  | { type: "progress"; fraction: number }
  | { type: "cacheKeys"; bytes: Uint8Array }
  | { type: "failure"; cause: string };
