// Git's names are bytes. In a string of the page, a byte that is not part of a UTF-8 sequence is the
// unpaired surrogate U+DC00 plus its value, so each name converts to a URL and back without loss.

const SURROGATE_BASE = 0xdc00;
// One ASCII byte; or any other byte, with the continuation bytes that follow it.
const ESCAPED_SEQUENCE = /%[0-7][\da-f]|%[89a-f][\da-f](%[89ab][\da-f])*/gi;

function formatByte(surrogate: string): string {
  return (surrogate.charCodeAt(0) - SURROGATE_BASE).toString(16).toUpperCase();
}

// As encodeURIComponent().
export function encodeName(name: string): string {
  return name.replace(/([\udc80-\udcff])|[^\udc80-\udcff]+/gu, (text, surrogate) =>
    surrogate ? `%${formatByte(surrogate)}` : encodeURIComponent(text),
  );
}

// As decodeURIComponent(), but it never throws.
export function decodeName(text: string): string {
  return text.replace(ESCAPED_SEQUENCE, (sequence) => {
    try {
      return decodeURIComponent(sequence);
    } catch {
      return sequence.replace(/%(..)/g, (_, hex: string) =>
        String.fromCharCode(SURROGATE_BASE + Number.parseInt(hex, 16)),
      );
    }
  });
}

// Makes such bytes visible, and also the direction overrides and isolates, with which a name that
// ends in "gnp.exe" would appear to end in "exe.png".
export function escapeText(text: string): string {
  return text.replace(/([\udc80-\udcff])|[\u202a-\u202e\u2066-\u2069]/gu, (character, surrogate) =>
    surrogate ? `\\x${formatByte(surrogate)}` : `\\u${character.charCodeAt(0).toString(16)}`,
  );
}
