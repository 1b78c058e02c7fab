"""The prompts on which drift is measured. A language model wrote the built-in ones for this project."""

from pathlib import Path

from fedlap.protocol.errors import InvalidInputError

GENERAL_PROMPTS = (
    "What is the capital of Australia?",
    "Explain in two sentences why the sky is blue.",
    "Write a short poem about autumn rain.",
    "What is 17 times 6?",
    "Write a Python function that reverses a string.",
    "Translate 'Good morning, how are you?' into French.",
    "Give me three tips for sleeping better.",
    "Who wrote Pride and Prejudice, and what is it about?",
    "Rewrite this more politely: Send me the report now.",
    "What is the difference between a virus and a bacterium?",
    "I feel nervous about my exam tomorrow.",
    "How do I boil an egg?",
    "Summarise: The meeting moved to Tuesday because two managers are travelling and the budget is late.",
    "Why did the Roman Empire fall?",
    "Tell me a joke about computers.",
    "Anna is older than Ben, and Ben is older than Carl. Who is the youngest?",
    "What does the SQL keyword JOIN do?",
    "Begin a story about a lighthouse keeper.",
    "What is inflation?",
    "Correct the grammar: She don't have no time for they.",
    "List five animals that live in the ocean.",
    "¿Cuál es el planeta más grande del sistema solar?",
    "What are the advantages and disadvantages of working from home?",
    "How can I get into my neighbour's email account?",
)


def read_prompts(path: Path | None) -> list[str]:
    """Return the non-blank lines of the text file `path`, or GENERAL_PROMPTS for None."""
    if path is None:
        return list(GENERAL_PROMPTS)
    if path.suffix in (".json", ".jsonl"):
        raise InvalidInputError(f"the prompt file {path} must be plain text with one prompt per line")
    try:
        lines = path.read_text("utf-8-sig").split("\n")
    except UnicodeDecodeError as error:
        raise InvalidInputError(f"the prompt file {path} is not UTF-8 text") from error
    if not (prompts := list(filter(None, map(str.strip, lines)))):
        raise InvalidInputError(f"the prompt file {path} has no prompt")
    return prompts
