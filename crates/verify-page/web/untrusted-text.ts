// Shows text that can quote an exhibit or a file name.

/** Controls other than a line feed, bidirectional and other invisible characters, and line separators. */
const HIDDEN_CHARACTER = /(?!\n)[\p{Cc}\p{Cf}\p{Zl}\p{Zp}\p{Default_Ignorable_Code_Point}]/gu;
/** Words outside ASCII. Those of a right-to-left script would reorder the numbers beside them. */
const NON_ASCII_WORDS = /(\P{ASCII}+(?: \P{ASCII}+)*)/u;

/** Replaces the content of `element` with up to `maxLength` characters of `text`, in which none is hidden. */
export function showUntrustedText(element: HTMLElement, text: string, maxLength: number): void {
  const escaped = text
    .slice(0, maxLength)
    .replace(HIDDEN_CHARACTER, (character) => `\\u{${character.codePointAt(0)!.toString(16)}}`);
  element.replaceChildren();
  for (const [index, part] of escaped.split(NON_ASCII_WORDS).entries()) {
    const parent = index % 2 === 0 ? element : element.appendChild(document.createElement("bdi"));
    parent.append(part);
  }
  if (text.length > maxLength) {
    element.append(` [${text.length - maxLength} more characters are not shown; pastnet-verify prints all]`);
  }
}
