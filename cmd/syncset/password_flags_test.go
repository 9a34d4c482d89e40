package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
)

func TestPasswordFileWorksOrIsRefusedWithTheCause(t *testing.T) {
	const password = "pässword 123"
	encodeUTF16 := func(order unicode.Endianness, policy unicode.BOMPolicy, text string) string {
		encoded, _ := unicode.UTF16(order, policy).NewEncoder().String(text)
		return encoded
	}
	for content, expectedCause := range map[string]string{
		password: "", password + "\n": "", password + "\r\n": "", password + "\r": "", "\uFEFF" + password + "\r\n": "",
		password + "\n   \n": "", password + "\r\n \t": "", "\n" + password + "\n": "",
		encodeUTF16(unicode.LittleEndian, unicode.UseBOM, password+"\r\n"): "",
		encodeUTF16(unicode.BigEndian, unicode.UseBOM, password):           "",
		encodeUTF16(unicode.LittleEndian, unicode.IgnoreBOM, password):     "save the file as UTF-8",
		"p\xe4ssword 123": "not valid UTF-8", password + "\u200B": "U+200B", password + " \r\n": "white space",
		password + "\n" + password: "2 lines", " \n": "0 lines", password + strings.Repeat("\n", 5000) + "x": "more than 4096 bytes",
	} {
		command := &cobra.Command{}
		command.SetIn(strings.NewReader(content))
		actual, err := (&passwordFlags{path: "-"}).readPassword(command)
		if expectedCause == "" && (err != nil || actual != password) {
			t.Errorf("content=%.40q: password=%q error=%v, expected %q", content, actual, err, password)
		}
		if expectedCause != "" && (err == nil || !strings.Contains(err.Error(), expectedCause) || strings.Contains(err.Error(), "ssword")) {
			t.Errorf("content=%.40q: error=%v, expected %q and no part of the password", content, err, expectedCause)
		}
	}
}

func TestPasswordFlagRefusesTheRemainsOfAnEncoding(t *testing.T) {
	for _, value := range []string{"password\r", "\uFEFFpassword", "p\xe4ssword"} {
		if _, err := (&passwordFlags{value: value}).readPassword(&cobra.Command{}); err == nil {
			t.Errorf("value=%q was accepted", value)
		}
	}
}
