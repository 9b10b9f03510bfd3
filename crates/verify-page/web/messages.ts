// What the page and its worker send to each other.

export interface ChosenFile {
  /** The path by which `arguments` name it. */
  path: string;
  file: File;
  /** Whether reading it counts as progress. */
  isOfExhibit: boolean;
}

export interface Request {
  module: Uint8Array<ArrayBuffer>;
  /** The arguments of `pastnet-verify`. */
  arguments: string[];
  files: ChosenFile[];
}

export interface Outcome {
  type: "outcome";
  exitCode: number;
  findings: string | null;
  conclusion: string;
  report: string | null;
}

export type Response = Outcome | { type: "progress"; fraction: number } | { type: "failure"; cause: string };
