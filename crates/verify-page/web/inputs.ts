// Turns the form into the arguments of `pastnet-verify`.

import { getElement } from "./elements";
import type { ChosenFile, Inputs } from "./messages";

const FINGERPRINT_LENGTH = 64;
/** The inputs whose id is the name of an option that takes a file or a directory. */
const FILE_OPTIONS = ["records", "policy", "log", "timestamp-roots"];

export class InputError extends Error {
  constructor(
    readonly inputId: string,
    message: string,
  ) {
    super(message);
  }
}

function readFingerprint(): string {
  // A copy from a printed or wrapped document has spaces, line breaks or invisible characters.
  const fingerprint = getElement<HTMLInputElement>("fingerprint").value.replace(/[\s\p{Cf}]/gu, "");
  const invalidIndex = fingerprint.search(/[^0-9a-f]/i);
  if (invalidIndex >= 0) {
    throw new InputError(
      "fingerprint",
      `A fingerprint has only the digits 0 to 9 and the letters a to f. Character ${invalidIndex + 1} is something else.`,
    );
  }
  if (fingerprint.length !== FINGERPRINT_LENGTH) {
    throw new InputError(
      "fingerprint",
      `A fingerprint has ${FINGERPRINT_LENGTH} characters, without counting spaces. This one has ${fingerprint.length}.`,
    );
  }
  return fingerprint;
}

/** Throws an `InputError` if an input is missing or malformed. */
export function readInputs(): Inputs {
  const files: ChosenFile[] = [];
  // Returns the path of the chosen file or directory. Each has its own parent, since their names can be equal.
  const addFiles = (inputId: string, parent: string): string | undefined => {
    let path;
    for (const file of getElement<HTMLInputElement>(inputId).files ?? []) {
      const relativePath = file.webkitRelativePath || file.name;
      files.push({ path: `${parent}/${relativePath}`, file, isOfExhibit: parent === "exhibit" });
      path = `${parent}/${relativePath.split("/")[0]}`;
    }
    return path;
  };
  const exhibitPath = addFiles("exhibit", "exhibit") ?? addFiles("exhibit-directory", "exhibit");
  if (!exhibitPath) throw new InputError("exhibit", "Choose the exhibit's ZIP file.");
  const fingerprint = readFingerprint();
  const options = [`--root=${fingerprint}`];
  const site = getElement<HTMLInputElement>("site").value.trim();
  if (site) options.push(`--site=${site}`);
  for (const name of FILE_OPTIONS) {
    const path = addFiles(name, name);
    if (path) options.push(`--${name}=${path}`);
  }
  const isChosen = (inputId: string) => getElement<HTMLInputElement>(inputId).value !== "";
  if (isChosen("log") && !isChosen("policy")) {
    throw new InputError("policy", "Choose the policy too. It says which log and which cosigners you trust.");
  }
  return { arguments: [exhibitPath, ...options], files, exhibitPath, fingerprint };
}
