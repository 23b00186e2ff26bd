package main

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"
)

const redactedText = "***"

var (
	// passwordPatterns capture the password of an argument, which may be a malformed URL. An unescaped password can
	// contain any delimiter, so each captures as much as possible.
	passwordPatterns = []*regexp.Regexp{
		regexp.MustCompile(`(?is)(password=)(.+)()`),
		regexp.MustCompile(`(?s)(:/*)(.+)(@)`),
		regexp.MustCompile(`(://[^/:@\[]*:)(\d*[^@\d/?][^@]*)()$`), // The host is missing, and the text is no port.
	}
	// credentialURLPattern matches those arguments that cannot be meant as a name or a path.
	credentialURLPattern = regexp.MustCompile(`(?is):/.*(@|password=)`)
)

func redactArgument(argument string) string {
	for _, pattern := range passwordPatterns {
		argument = pattern.ReplaceAllString(argument, "${1}"+redactedText+"${3}")
	}
	return argument
}

// parseArguments returns no error that has a password, and passes none to a command that would print or store it.
func parseArguments(parser *kong.Kong, arguments []string) (*kong.Context, error) {
	command, err := parser.Parse(arguments)
	if err != nil {
		return nil, redactParseError(parser, arguments, err)
	}
	var acceptedValues []string
	values := slices.Clone(command.Selected().Positional)
	for _, flag := range command.Flags() {
		values = append(values, flag.Value)
	}
	for _, value := range values {
		texts, isList := value.Target.Interface().([]string)
		if !isList {
			texts = []string{value.Target.String()}
		}
		switch {
		case value.Name == "user" && strings.Contains(value.Target.String(), ":"):
			return nil, errors.New("--user contains a colon, expected only a name; the password is read from the credentials directory")
		case value.Tag.Has("accepts-password"), value.Tag.PlaceHolder == "GLOB", value.Tag.PlaceHolder == "PATTERN": // Keys can be URLs.
			acceptedValues = append(acceptedValues, texts...)
		}
	}
	for _, argument := range arguments {
		_, flagValue, _ := strings.Cut(argument, "=")
		isAccepted := slices.Contains(acceptedValues, argument) || flagValue != "" && slices.Contains(acceptedValues, flagValue)
		if credentialURLPattern.MatchString(argument) && !isAccepted {
			return nil, fmt.Errorf("%q is a URL with credentials, which only the source of import may be", redactArgument(argument))
		}
	}
	return command, nil
}

// redactParseError parses redacted arguments, because the parser splits and escapes the values that it reports.
func redactParseError(parser *kong.Kong, arguments []string, err error) error {
	redacted := make([]string, len(arguments))
	for index, argument := range arguments {
		redacted[index] = redactArgument(argument)
	}
	if !slices.Equal(redacted, arguments) {
		if _, err = parser.Parse(redacted); err == nil {
			return errors.New("an argument that contains a password is invalid")
		}
	}
	if invalid, isInvalid := errors.AsType[*kong.ParseError](err); isInvalid && strings.HasPrefix(err.Error(), "unexpected argument") {
		if name := invalid.Context.Command(); strings.HasPrefix(name, "user ") {
			return fmt.Errorf("%s takes no further argument; passwords are generated, and written to the credentials directory", name)
		}
	}
	return err
}

// redactCommandError removes the password of an argument that is no URL, such as USER:PASSWORD@HOST, which may be a file name.
func redactCommandError(arguments []string, err error) error {
	if err == nil {
		return nil
	}
	message := err.Error()
	for _, argument := range arguments {
		for _, pattern := range passwordPatterns {
			if match := pattern.FindStringSubmatch(argument); match != nil {
				quoted, replacement := strconv.Quote(match[2]+match[3]), redactedText+match[3]
				message = strings.NewReplacer(match[2]+match[3], replacement, quoted[1:len(quoted)-1], replacement).Replace(message)
			}
		}
	}
	if message == err.Error() {
		return err
	}
	return errors.New(message)
}
